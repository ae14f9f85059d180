/* Memory for blocks that are given back in about the order in which they were taken. It needs no interpreter.
 *
 * A large arena cuts its blocks from mapped slabs, and reuses a slab once it is empty. So steady traffic
 * takes no page faults and leaves no holes. A small arena uses malloc.
 */
#pragma once

#include "base.h"

typedef struct Slab Slab;

/* All zeros is empty, and so is an arena whose blocks have all been given back. */
typedef struct {
    Slab *current, *spare;
    /* What the arena holds, and how much of that is in blocks. */
    size_t bytes, taken;
} Arena;

/* The block is not zeroed. NULL if out of memory. */
void *arena_take(Arena *arena, size_t bytes);
void arena_give_back(Arena *arena, void *block);
