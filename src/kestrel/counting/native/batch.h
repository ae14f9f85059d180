/* Packing records into the body of a batch. Nothing here needs the interpreter lock. */
#pragma once

#include "views.h"

typedef struct {
    Buffer body;
    /* Where the long texts begin, and the records' size as rows. */
    size_t plain, weight;
    long long earliest, latest;
} Packed;

static inline void packed_free(Packed *packed) { buffer_free(&packed->body); }

#define SCOPED_PACKED __attribute__((cleanup(packed_free))) Packed

/* Packs the `count` records that `record` lists, or the first `count` if it is NULL. False with MemoryError set. */
bool pack_records(Packed *packed, const Text *texts, const int64_t *time, const uint8_t *type, const uint32_t *record,
                  size_t count);
