#include "tally.h"

#include "module.h"
#include "views.h"

static void clear_sheet(void *state) {
    Sheet *sheet = state;
    map_free(&sheet->cells);
    map_free(&sheet->windows);
    buffer_free(&sheet->names);
    buffer_free(&sheet->changed);
}

static bool keep_name(Sheet *sheet, Slice text, Name *name) {
    if (sheet->names.size + text.size > UINT32_MAX) return PyErr_NoMemory();
    *name = (Name){(uint32_t)sheet->names.size, (uint32_t)text.size};
    return buffer_append(&sheet->names, text.at, text.size);
}

static Window *add_window(Sheet *sheet, Key key, Slice advertiser) {
    Name name;
    if (!keep_name(sheet, advertiser, &name) || !buffer_reserve(&sheet->changed, 1)) return NULL;
    Window *window = map_add(&sheet->windows, key, sizeof *window);
    if (!window) return NULL;
    window->advertiser = name;
    sheet->changed.at[sheet->changed.size++] = false;
    return window;
}

static Cell *add_cell(Sheet *sheet, Key key, Key advertiser_key, Slice advertiser, Slice campaign) {
    Name name;
    Window *window = map_find(&sheet->windows, advertiser_key, sizeof *window);
    if (!window && !(window = add_window(sheet, advertiser_key, advertiser))) return NULL;
    Cell *cell = keep_name(sheet, campaign, &name) ? map_add(&sheet->cells, key, sizeof *cell) : NULL;
    if (!cell) return NULL;
    cell->campaign = name;
    cell->window = (uint32_t)(window - sheet_window(sheet, 1)) + 1;
    if (window->last_cell) sheet_cell(sheet, window->last_cell)->next = sheet->cells.count;
    else window->first_cell = sheet->cells.count;
    window->last_cell = sheet->cells.count;
    return cell;
}

static PyObject *tally_add(Tally *self, PyObject *args) {
    PyObject *advertiser_text, *campaign_text, *minute_array, *click_mask, *invalid_mask, *mask;
    if (!PyArg_ParseTuple(args, "OOOOOO", &advertiser_text, &campaign_text, &minute_array, &click_mask, &invalid_mask, &mask))
        return NULL;
    SCOPED_VIEWS(views);
    Text advertisers = view_text(&views, advertiser_text), campaigns = view_text(&views, campaign_text);
    size_t records = advertisers.records;
    const int64_t *minute = view_array(&views, minute_array, records * sizeof(int64_t));
    const uint8_t *click = view_array(&views, click_mask, records), *invalid = view_array(&views, invalid_mask, records);
    const uint8_t *where = view_array(&views, mask, records);
    if (views.failed) return NULL;
    if (campaigns.records != records) return PyErr_Format(PyExc_TypeError, "the columns differ in length");

    SCOPED_HASHER advertiser_keys = hasher_new(&advertisers), campaign_keys = hasher_new(&campaigns);
    for (size_t i = 0; i < records; i++) {
        if (!where[i]) continue;
        Sheet *sheet = minutes_state(&self->minutes, minute[i], sizeof(Sheet));
        if (!sheet) return NULL;
        Key advertiser = hasher_key(&advertiser_keys, i), key = key_join(advertiser, hasher_key(&campaign_keys, i));
        Cell *cell = map_find(&sheet->cells, key, sizeof *cell);
        if (!cell && !(cell = add_cell(sheet, key, advertiser, text_at(&advertisers, i), text_at(&campaigns, i))))
            return NULL;
        if (++cell->counts[(click[i] != 0) + 2 * (invalid[i] != 0)] == 0)
            return PyErr_Format(PyExc_OverflowError, "a campaign has 2**32 events in one minute");
        sheet->changed.at[cell->window - 1] = sheet->any_changed = true;
    }
    Py_RETURN_NONE;
}

static PyObject *tally_forget(Tally *self, PyObject *args) {
    long long until;
    if (!PyArg_ParseTuple(args, "L", &until)) return NULL;
    minutes_forget(&self->minutes, until, clear_sheet);
    Py_RETURN_NONE;
}

static PyObject *tally_memory_bytes(Tally *self, PyObject *unused) {
    size_t bytes = self->minutes.items.capacity;
    FOR_ALL_MINUTES(index, &self->minutes) {
        const Sheet *sheet = minutes_at(&self->minutes, index).state;
        bytes += sizeof *sheet + map_bytes(&sheet->cells) + map_bytes(&sheet->windows);
        bytes += sheet->names.capacity + sheet->changed.capacity;
    }
    return PyLong_FromSize_t(bytes);
}

static void tally_dealloc(Tally *self) {
    minutes_forget(&self->minutes, END_OF_TIME, clear_sheet);
    Py_TYPE(self)->tp_free(self);
}

DEFINE_TYPE(Tally, PyType_GenericNew, tally_dealloc, METHOD("add", tally_add, METH_VARARGS),
            METHOD("counts", tally_counts, METH_VARARGS), METHOD("render", tally_render, METH_VARARGS),
            METHOD("changed", tally_changed, METH_NOARGS), METHOD("export", tally_export, METH_VARARGS),
            METHOD("digest", tally_digest, METH_VARARGS), METHOD("forget", tally_forget, METH_VARARGS),
            METHOD("memory_bytes", tally_memory_bytes, METH_NOARGS));
