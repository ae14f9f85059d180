/* Splits a request body into events. Nothing here needs the interpreter lock. */
#pragma once

#include "event.h"

typedef struct {
    uint32_t ordinal, size, partition;
} Placement;

typedef struct {
    uint32_t index;
    /* Where the NUL-terminated reason starts in `reasons`. A run of equal reasons is stored once. */
    uint32_t reason;
} Rejection;

/* The events of the bodies read so far. */
typedef struct {
    Decoder decoder;
    int partitions, max_events;
    /* The valid events' rows in order of arrival, and a Placement for each. */
    Buffer rows, placements;
    size_t events;
} Intake;

typedef struct {
    Intake *intake;
    Buffer rejections, reasons;
    uint32_t events;
    bool only_if_valid;
    /* Why the body as a whole can't be read. */
    char problem[256];
} Body;

/* False with `problem` or an exception set. Then, or if any event is `flawed`, the intake is as it was. */
bool read_body(Body *body, Slice text, bool document);

/* How many events `read_body` would find in NDJSON. */
size_t count_lines_of(Slice text);
