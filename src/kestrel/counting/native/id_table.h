/* What the tables of recent ids and the runs of older ones have in common. `ids.py` owns the memory of both. */
#pragma once

#include "module.h"
#include "views.h"

/* As in definition.py. */
enum { DUPLICATE = 1, ECHOES_LATE = 4 };

/* Cache lines are fetched this many records ahead. */
#define LEAD 32

/* A stamp is twice a record's minute, plus 1 if it was late. */
typedef struct {
    Key key;
    uint32_t stamp;
} Entry;

/* The minutes [from, to] in which a record's earlier copies count. */
typedef struct {
    int64_t from, to;
} Reach;

static inline Reach reach_of(int64_t minute, int64_t window, int64_t floor) {
    return (Reach){Py_MAX(minute - window, floor), minute + window};
}

/* What an earlier copy means for a record. */
static inline uint8_t judge(Reach reach, int64_t stamp) {
    return stamp / 2 < reach.from || stamp / 2 > reach.to ? 0 : stamp % 2 ? DUPLICATE | ECHOES_LATE : DUPLICATE;
}

static inline size_t scaled(uint64_t hash, size_t size) { return (size_t)((unsigned __int128)hash * size >> 64); }
