/* One JSON event to one row. */
#pragma once

#include "json.h"
#include "row.h"

/* An event's fields are a row's texts and these. An unknown name stands for EXTRA. */
enum { TYPE = TEXT_FIELDS, TIME, FIELDS };

/* The text from one value to the next, such as `,"type":`. Senders repeat theirs, so it rarely has to be parsed. */
typedef struct {
    uint8_t text[VECTOR];
    /* 0 if the text is not known, or too long to keep. */
    size_t size;
    /* The field that it names, and where in the text that name's quote is. */
    int field;
    size_t name;
} Joint;

#define UNKNOWN_JOINTS 16
#define TYPE_BYTES 32

typedef struct {
    int event_bytes, nesting, name_bytes;
    /* What last followed each field, and each of an event's unknown members. In EXTRA's place, what began an event. */
    Joint joints[FIELDS + UNKNOWN_JOINTS];
    /* The added types that it accepts, in the order of their numbers. The unused ones are empty. */
    struct {
        uint8_t size, name[TYPE_BYTES];
    } added[ROW_TYPE + 1 - FIRST_ADDED];
    /* The current event's unknown fields, as JSON. */
    Buffer extra;
    /* Each event that Python must mend: its start and end, counted back from the body's end. */
    Buffer flawed;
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

/* `names` is `Decoder.added` as bytes. Returns None, or NULL with an exception set. */
PyObject *admit_types(Decoder *decoder, PyObject *names);

Outcome reject(Decoder *decoder, const char *format, ...) __attribute__((format(printf, 2, 3)));
