#include "blocks.h"

#include <sys/mman.h>

#define PIECE (1 << 20)

/* malloc may copy or clear up to 32 MiB in one call. Mapped memory is remapped instead, and cleared as it is used. */
#ifdef MREMAP_MAYMOVE
#define MAPPED_BYTES PIECE
#else
#define MAPPED_BYTES SIZE_MAX
#endif

/* Lies at the start of its block. */
struct Litter {
    Litter *next;
    size_t bytes;
};

void *block_new(size_t bytes) {
    if (bytes < MAPPED_BYTES) return calloc(1, bytes);
    void *mapped = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return mapped == MAP_FAILED ? NULL : mapped;
}

void *block_enlarge(void *block, size_t bytes, size_t new_bytes) {
    if (new_bytes < MAPPED_BYTES) return realloc(block, new_bytes);
#ifdef MREMAP_MAYMOVE
    if (bytes >= MAPPED_BYTES) {
        void *mapped = mremap(block, bytes, new_bytes, MREMAP_MAYMOVE);
        return mapped == MAP_FAILED ? NULL : mapped;
    }
#endif
    void *larger = block_new(new_bytes);
    if (larger && block) memcpy(larger, block, bytes), free(block);
    return larger;
}

void block_free(void *block, size_t bytes) {
    if (bytes < MAPPED_BYTES) free(block);
    else munmap(block, bytes);
}

void block_discard(void *block, size_t bytes, Litter **litter) {
    if (bytes < MAPPED_BYTES) {
        free(block);
    } else {
        *(Litter *)block = (Litter){*litter, bytes};
        *litter = block;
    }
}

void litter_free_some(Litter **litter) {
    Litter *first = *litter;
    if (!first) return;
    size_t bytes = first->bytes, kept = (bytes - 1) / PIECE * PIECE;
    if (kept) first->bytes = kept;
    else *litter = first->next;
    munmap((uint8_t *)first + kept, bytes - kept);
}

void litter_free_all(Litter **litter) {
    while (*litter) litter_free_some(litter);
}

size_t litter_bytes(const Litter *litter) {
    size_t bytes = 0;
    for (; litter; litter = litter->next) bytes += litter->bytes;
    return bytes;
}
