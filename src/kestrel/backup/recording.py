"""The leaders' duties that keep the journal."""

from kestrel.backup.recorder import EVERY_S
from kestrel.backup.recording_books import BookRecorder
from kestrel.backup.recording_orders import OrderRecorder

__all__ = ["BOOKS_DUTY", "EVERY_S", "ORDERS_DUTY", "BookRecorder", "OrderRecorder"]

ORDERS_DUTY, BOOKS_DUTY = "recording orders in the bucket", "recording rates and invoices in the bucket"
