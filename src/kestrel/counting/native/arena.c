#include "arena.h"

#include <sys/mman.h>

#define LINE 64
#define HUGE_PAGE ((size_t)2 << 20)
/* About two slabs lie idle, so an arena takes slabs of a size only when it would fill many. */
#define SMALL_SLAB HUGE_PAGE
#define SMALL_SLABS_FROM (8 * SMALL_SLAB)
/* Only these are on huge pages. Those spare a large table its page walks, but a first touch can take milliseconds. */
#define LARGE_SLAB (2 * HUGE_PAGE)
#define LARGE_SLABS_FROM (16 * LARGE_SLAB)

struct Slab {
    size_t size, used, blocks;
};

/* Lies in the cache line before a block. */
typedef struct {
    /* NULL for a block from malloc. */
    Slab *slab;
    size_t size;
} Label;

static size_t slab_size(const Arena *arena) {
    return arena->taken < SMALL_SLABS_FROM ? 0 : arena->taken < LARGE_SLABS_FROM ? SMALL_SLAB : LARGE_SLAB;
}

static Slab *map_slab(Arena *arena, size_t size) {
    uint8_t *mapped = mmap(NULL, size + HUGE_PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapped == MAP_FAILED) return NULL;
    size_t skipped = -(uintptr_t)mapped % HUGE_PAGE;
    if (skipped) munmap(mapped, skipped);
    munmap(mapped + skipped + size, HUGE_PAGE - skipped);
#ifdef MADV_HUGEPAGE
    if (size == LARGE_SLAB) madvise(mapped + skipped, size, MADV_HUGEPAGE);
#endif
    Slab *slab = (Slab *)(mapped + skipped);
    slab->size = size;
    arena->bytes += size;
    return slab;
}

static void drop_spare(Arena *arena) {
    if (!arena->spare) return;
    arena->bytes -= arena->spare->size;
    munmap(arena->spare, arena->spare->size);
    arena->spare = NULL;
}

static Label *cut(Arena *arena, size_t size) {
    Slab *slab = arena->current;
    if (!slab || slab->used + size > slab->size) {
        if (arena->spare && arena->spare->size != slab_size(arena)) drop_spare(arena);
        if (!(slab = arena->spare ? arena->spare : map_slab(arena, slab_size(arena)))) return NULL;
        slab->used = LINE;
        arena->current = slab;
        arena->spare = NULL;
    }
    Label *label = (Label *)((uint8_t *)slab + slab->used);
    *label = (Label){slab, size};
    slab->used += size;
    slab->blocks++;
    return label;
}

static Label *allocate(Arena *arena, size_t size) {
    Label *label = malloc(size);
    if (!label) return NULL;
    *label = (Label){NULL, size};
    arena->bytes += size;
    return label;
}

void *arena_take(Arena *arena, size_t bytes) {
    size_t size = LINE + bytes;
    Label *label = size <= slab_size(arena) / 4 ? cut(arena, (size + LINE - 1) / LINE * LINE) : allocate(arena, size);
    if (!label) return NULL;
    arena->taken += label->size;
    return (uint8_t *)label + LINE;
}

void arena_give_back(Arena *arena, void *block) {
    if (!block) return;
    Label *label = (Label *)((uint8_t *)block - LINE);
    Slab *slab = label->slab;
    arena->taken -= label->size;
    if (!slab) {
        arena->bytes -= label->size;
        free(label);
    } else if (!--slab->blocks) {
        if (arena->current == slab) arena->current = NULL;
        drop_spare(arena);
        arena->spare = slab;
    }
    if (!slab_size(arena)) drop_spare(arena);
}
