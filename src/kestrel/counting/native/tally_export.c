/* A tally's counts as the buffers of Arrow columns. */
#include "tally.h"

/* A text column under construction: distinct values, and a code for each row. */
typedef struct {
    Map known;
    Buffer data, bounds, codes;
} Dictionary;

static void dictionary_free(Dictionary *dictionary) {
    map_free(&dictionary->known);
    buffer_free(&dictionary->data);
    buffer_free(&dictionary->bounds);
    buffer_free(&dictionary->codes);
}

#define SCOPED_DICTIONARY __attribute__((cleanup(dictionary_free))) Dictionary

static bool add_bound(Dictionary *dictionary) {
    int32_t bound = (int32_t)dictionary->data.size;
    if (dictionary->data.size > INT32_MAX) return PyErr_Format(PyExc_OverflowError, "too many names for one table");
    return buffer_append(&dictionary->bounds, &bound, sizeof bound);
}

static bool add_row(Dictionary *dictionary, Key key, Slice text) {
    const Key *entry = map_find(&dictionary->known, key, sizeof key);
    if (!entry) {
        entry = map_add(&dictionary->known, key, sizeof key);
        if (!entry || !buffer_append(&dictionary->data, text.at, text.size) || !add_bound(dictionary)) return false;
    }
    int32_t code = (int32_t)(entry - (Key *)dictionary->known.entries.at);
    return buffer_append(&dictionary->codes, &code, sizeof code);
}

static PyObject *finish(const Dictionary *dictionary) {
    return Py_BuildValue("NNIN", buffer_to_bytes(&dictionary->data), buffer_to_bytes(&dictionary->bounds),
                         dictionary->known.count, buffer_to_bytes(&dictionary->codes));
}

PyObject *tally_export(Tally *self, PyObject *args) {
    long long start, end;
    if (!PyArg_ParseTuple(args, "LL", &start, &end)) return NULL;
    size_t rows = 0, row = 0, columns = COUNTS;
    FOR_MINUTES(index, &self->minutes, start, end) {
        const Sheet *sheet = minutes_at(&self->minutes, index).state;
        rows += sheet->cells.count - sheet->dropped;
        if (sheet->has_seconds) columns = 2 * COUNTS;
    }
    SCOPED_DICTIONARY advertisers = {0}, campaigns = {0};
    SCOPED_OBJECT *minutes = new_bytes(rows * sizeof(int32_t)), *counts = new_bytes(columns * rows * sizeof(int64_t));
    if (!minutes || !counts || !add_bound(&advertisers) || !add_bound(&campaigns)) return NULL;

    FOR_MINUTES(index, &self->minutes, start, end) {
        Minute item = minutes_at(&self->minutes, index);
        const Sheet *sheet = item.state;
        for (uint32_t number = 1; number <= sheet->cells.count; number++) {
            const Cell *cell = sheet_cell(sheet, number);
            if (!cell->window) continue;
            const Window *window = sheet_window(sheet, cell->window);
            Slice campaign = sheet_name(sheet, cell->campaign);
            if (!add_row(&advertisers, window->key, sheet_name(sheet, window->advertiser))) return NULL;
            if (!add_row(&campaigns, key_of(campaign), campaign)) return NULL;
            ((int32_t *)bytes_of(minutes))[row] = (int32_t)item.minute;
            uint64_t second[COUNTS];
            sheet_second(sheet, cell, second);
            for (size_t kind = 0; kind < columns; kind++)
                ((uint64_t *)bytes_of(counts))[kind * rows + row] =
                    kind < COUNTS ? sheet_count(sheet, cell, kind) : second[kind - COUNTS];
            row++;
        }
    }
    return Py_BuildValue("NNOO", finish(&advertisers), finish(&campaigns), minutes, counts);
}
