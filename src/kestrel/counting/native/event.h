/* One JSON event to one row. */
#pragma once

#include "json.h"

typedef struct {
    int event_bytes, nesting, name_bytes;
    /* The current event's unknown fields, as JSON. */
    Buffer extra;
    /* Why the current event was rejected. */
    char reason[320];
} Decoder;

typedef enum {
    EVENT_ACCEPTED,
    /* See `reason`. The scanner is past the event. */
    EVENT_REJECTED,
    /* See the scanner's `error`. */
    EVENT_MALFORMED,
    /* A Python exception is set. */
    EVENT_FAILED,
} Outcome;

/* Appends a row to `rows` if the event is accepted. */
Outcome decode_event(Decoder *decoder, Json *json, Buffer *rows);

Outcome reject(Decoder *decoder, const char *format, ...) __attribute__((format(printf, 2, 3)));
