/* Arrays that may grow large, without a pause to copy, clear or free one. The caller remembers their sizes. */
#pragma once

#include "base.h"

/* Zeroed. These two return NULL if out of memory. */
void *block_new(size_t bytes);
void *block_enlarge(void *block, size_t bytes, size_t new_bytes);
void block_free(void *block, size_t bytes);

/* Blocks that are to be freed a piece at a time, as a list. NULL is empty. */
typedef struct Litter Litter;

/* Frees a small block now, and adds a large one to the list. */
void block_discard(void *block, size_t bytes, Litter **litter);
/* Takes about 0.1 ms, if there is any. */
void litter_free_some(Litter **litter);
void litter_free_all(Litter **litter);
size_t litter_bytes(const Litter *litter);
