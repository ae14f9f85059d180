/* Keys and the minutes in which they were seen, in shards of a few thousand. It needs no interpreter.
 *
 * A cursor goes round the prefixes, a little for each new entry, and replaces the shards that it passes. That makes
 * room, drops expired entries, and splits or joins shards. So no call does work in proportion to the table's size.
 */
#pragma once

#include "shard.h"

/* The first two as in definition.py. */
enum { DUPLICATE = 1, ECHOES_LATE = 4, ADDED = 0x80 };

/* 2^depth shards, in order of prefix. */
typedef struct {
    Shard *shards;
    uint32_t depth;
} Directory;

/* Zero the rest of an empty table. */
typedef struct {
    /* How far apart duplicates may be, and how many minutes from `floor` on are expected to be in use. */
    int32_t window, span;
    /* Entries before `floor` have expired, and none is after `newest`. The owner raises both. */
    int32_t floor, newest;
    /* For the prefixes before the cursor, and for the others. */
    Directory passed, ahead;
    uint32_t cursor;
    /* How many slots the cursor should still pass. */
    int64_t due;
    /* Expired ones included. */
    size_t entries;
    Arena arena;
} IdTable;

/* Gives each record's flags, and remembers it unless it has expired. `late` may be NULL. False if out of memory. */
bool id_table_mark(IdTable *table, const Key *keys, const int64_t *minute, const uint8_t *late, uint8_t *flags,
                   size_t records);
/* Moves the cursor a short way, if the table is much larger than its `live` entries need. */
void id_table_shrink(IdTable *table, size_t live);
void id_table_clear(IdTable *table);
size_t id_table_bytes(const IdTable *table);
