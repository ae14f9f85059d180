/* How the pass that reads sockets calls a router, which is in another library. */
#pragma once

#include "base.h"

#define LINE_DECODER "kestrel.LineDecoder"

typedef struct {
    void *router;
    /* Returns how many events the NDJSON has. Unless it begins with one and all are valid, it adds none and returns 0.
     * It needs no interpreter lock. */
    uint32_t (*add)(void *router, Slice body);
} LineDecoder;
