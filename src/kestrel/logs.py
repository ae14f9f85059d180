"""The form of a log line, which a node and its child processes share."""

import logging
import time


def start_logging(name: str, level: int | str) -> None:
    logging.Formatter.converter = time.gmtime
    layout = f"%(asctime)s.%(msecs)03dZ {name} %(levelname)s %(name)s: %(message)s"
    logging.basicConfig(level=level, format=layout, datefmt="%Y-%m-%dT%H:%M:%S")
