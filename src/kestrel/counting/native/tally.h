/* The counts of each minute, advertiser and campaign. A minute owns its names, so nothing outlives its windows. */
#pragma once

#include "map.h"
#include "minutes.h"

#define COUNTS 4

typedef struct {
    uint32_t start, size;
} Name;

/* One campaign's minute. The digest covers all that precedes `campaign`. */
typedef struct {
    Key key;
    /* Impressions, clicks, invalid impressions and invalid clicks. */
    uint32_t counts[COUNTS];
    Name campaign;
    /* An entry number. 0 once the window has overflowed, and the counts have moved to its nameless cell. */
    uint32_t window;
} Cell;

/* A cell and its second row fill one cache line. A row of zeros is none. */
typedef struct __attribute__((packed, aligned(4))) {
    Cell cell;
    uint32_t valid, invalid;
    uint64_t low : 48, middle : 48;
} LongCell;

/* One advertiser's minute. */
typedef struct {
    Key key;
    Name advertiser;
    /* Where its cells' numbers lie in `lists`. There is room for the next power of two. */
    uint32_t list, cells;
} Window;

/* The high words of a cell's counts, under the cell's key. Few cells need them. */
typedef struct {
    Key key;
    uint32_t high[COUNTS];
} Carry;

typedef struct {
    Map cells, windows, carries;
    Buffer names, lists;
    /* Whether its cells are LongCells. */
    bool has_seconds;
    /* The keys of the windows that have overflowed, and how many cells were given up for that. */
    Buffer overflowed;
    size_t dropped;
    /* The tally's stamp at each window's last change, and the newest of those. */
    Buffer stamps;
    uint64_t stamp;
    /* The sums of all its cells: their counts, and then their second rows. */
    uint64_t totals[2 * COUNTS];
} Sheet;

typedef struct {
    PyObject_HEAD
    /* A Sheet for each minute. */
    Minutes minutes;
    /* Of the minutes last forgotten. Each batch frees some. */
    Litter *litter;
    uint64_t stamp;
    /* A window overflows if it gets more cells than this, or a nameless one. 0 means never. */
    uint32_t most_cells;
    /* Whether counts have 64 bits. */
    int wide;
} Tally;

static inline size_t cell_bytes(const Sheet *sheet) { return sheet->has_seconds ? sizeof(LongCell) : sizeof(Cell); }

static inline Cell *sheet_cell(const Sheet *sheet, uint32_t number) {
    return map_entry(&sheet->cells, number, cell_bytes(sheet));
}

static inline Cell *sheet_find(const Sheet *sheet, Key key) { return map_find(&sheet->cells, key, cell_bytes(sheet)); }

static inline uint32_t cell_number(const Sheet *sheet, const Cell *cell) {
    return (uint32_t)((size_t)((const uint8_t *)cell - sheet->cells.entries.at) / cell_bytes(sheet)) + 1;
}

static inline Window *sheet_window(const Sheet *sheet, uint32_t number) {
    return map_entry(&sheet->windows, number, sizeof(Window));
}

static inline uint32_t *sheet_list(const Sheet *sheet, const Window *window) {
    return (uint32_t *)sheet->lists.at + window->list;
}

static inline Slice sheet_name(const Sheet *sheet, Name name) {
    return (Slice){sheet->names.at + name.start, name.size};
}

static inline uint64_t sheet_count(const Sheet *sheet, const Cell *cell, size_t kind) {
    const Carry *carry = map_find(&sheet->carries, cell->key, sizeof *carry);
    return cell->counts[kind] | (carry ? (uint64_t)carry->high[kind] << 32 : 0);
}

/* Returns whether the cell has a second row. */
static inline bool sheet_second(const Sheet *sheet, const Cell *cell, uint64_t row[COUNTS]) {
    static const LongCell none;
    const LongCell *own = sheet->has_seconds ? (const LongCell *)cell : &none;
    return (row[0] = own->valid) | (row[1] = own->invalid) | (row[2] = own->low) | (row[3] = own->middle);
}

/* Reading, in tally_read.c and tally_export.c. */
PyObject *tally_size(Tally *self, PyObject *args);
PyObject *tally_cells(Tally *self, PyObject *args);
PyObject *tally_totals(Tally *self, PyObject *args);
PyObject *tally_render(Tally *self, PyObject *args);
PyObject *tally_changed(Tally *self, PyObject *args);
PyObject *tally_export(Tally *self, PyObject *args);
PyObject *tally_digest(Tally *self, PyObject *args);
