/* A tally's counts as Python objects, JSON and a checksum. */
#include "json.h"
#include "tally.h"

#define FOR_CELLS(cell, sheet, first) for (const Cell *cell = first; cell; cell = sheet_cell(sheet, cell->next))

static const Cell *first_cell(const Sheet *sheet, PyObject *advertiser) {
    const Window *window = map_find(&sheet->windows, key_of(slice_of(advertiser)), sizeof *window);
    return window ? sheet_cell(sheet, window->first_cell) : NULL;
}

static const Cell *find_cell(const Sheet *sheet, PyObject *advertiser, PyObject *campaign) {
    return map_find(&sheet->cells, key_join(key_of(slice_of(advertiser)), key_of(slice_of(campaign))), sizeof(Cell));
}

static PyObject *name_to_str(const Sheet *sheet, Name name) {
    return PyUnicode_DecodeUTF8((const char *)sheet_name(sheet, name).at, name.size, "replace");
}

PyObject *tally_counts(Tally *self, PyObject *args) {
    PyObject *advertiser;
    long long start, end;
    if (!PyArg_ParseTuple(args, "SLL", &advertiser, &start, &end)) return NULL;
    SCOPED_OBJECT *result = PyDict_New();
    if (!result) return NULL;
    FOR_MINUTES(index, &self->minutes, start, end) {
        Minute item = minutes_at(&self->minutes, index);
        const Cell *first = first_cell(item.state, advertiser);
        if (!first) continue;
        SCOPED_OBJECT *minute = PyLong_FromLongLong(item.minute), *campaigns = PyDict_New();
        if (!minute || !campaigns || PyDict_SetItem(result, minute, campaigns) < 0) return NULL;
        FOR_CELLS(cell, item.state, first) {
            const uint32_t *count = cell->counts;
            SCOPED_OBJECT *campaign = name_to_str(item.state, cell->campaign);
            SCOPED_OBJECT *counts = Py_BuildValue("IIII", count[0], count[1], count[2], count[3]);
            if (!campaign || !counts || PyDict_SetItem(campaigns, campaign, counts) < 0) return NULL;
        }
    }
    return Py_NewRef(result);
}

static inline uint8_t *write_count(uint8_t *out, Slice label, uint32_t count) {
    memcpy(out, label.at, label.size);
    uint8_t *end = out + label.size + 1;
    for (uint32_t rest = count; rest >= 10; rest /= 10) end++;
    out = end;
    do *--out = (uint8_t)('0' + count % 10);
    while (count /= 10);
    return end;
}

PyObject *tally_render(Tally *self, PyObject *args) {
    enum { ROOM_FOR_COUNTS = 160 };
    PyObject *advertiser, *campaign;
    long long minute;
    if (!PyArg_ParseTuple(args, "SLO", &advertiser, &minute, &campaign)) return NULL;
    bool all = campaign == Py_None;
    if (!all && !PyBytes_Check(campaign)) return PyErr_Format(PyExc_TypeError, "a campaign is bytes or None");
    SCOPED_BUFFER json = {0};
    if (!buffer_append(&json, "{", 1)) return NULL;
    FOR_MINUTES(index, &self->minutes, minute, Py_MIN(minute, END_OF_TIME) + 1) {
        const Sheet *sheet = minutes_at(&self->minutes, index).state;
        FOR_CELLS(cell, sheet, all ? first_cell(sheet, advertiser) : find_cell(sheet, advertiser, campaign)) {
            uint8_t *out = buffer_reserve(&json, 6 * (size_t)cell->campaign.size + ROOM_FOR_COUNTS);
            if (!out) return NULL;
            out = json_quote(sheet_name(sheet, cell->campaign), out);
            out = write_count(out, SLICE(":{\"impressions\":"), cell->counts[0]);
            out = write_count(out, SLICE(",\"clicks\":"), cell->counts[1]);
            out = write_count(out, SLICE(",\"invalid_impressions\":"), cell->counts[2]);
            out = write_count(out, SLICE(",\"invalid_clicks\":"), cell->counts[3]);
            *out++ = '}';
            if (all && cell->next) *out++ = ',';
            json.size = (size_t)(out - json.at);
            if (!all) break;
        }
    }
    return buffer_append(&json, "}", 1) ? buffer_to_bytes(&json) : NULL;
}

PyObject *tally_changed(Tally *self, PyObject *unused) {
    SCOPED_OBJECT *result = PyList_New(0);
    if (!result) return NULL;
    FOR_ALL_MINUTES(index, &self->minutes) {
        Minute item = minutes_at(&self->minutes, index);
        Sheet *sheet = item.state;
        if (!sheet->any_changed) continue;
        SCOPED_OBJECT *minute = PyLong_FromLongLong(item.minute);
        uint8_t *flags = sheet->changed.at, *end = flags + sheet->changed.size;
        for (uint8_t *flag = flags; (flag = memchr(flag, true, (size_t)(end - flag))); *flag = false) {
            Name advertiser = sheet_window(sheet, (uint32_t)(flag - flags) + 1)->advertiser;
            SCOPED_OBJECT *window = Py_BuildValue("NO", name_to_str(sheet, advertiser), minute);
            if (!window || PyList_Append(result, window) < 0) return NULL;
        }
        sheet->any_changed = false;
    }
    return Py_NewRef(result);
}

PyObject *tally_digest(Tally *self, PyObject *args) {
    long long start, end;
    if (!PyArg_ParseTuple(args, "LL", &start, &end)) return NULL;
    uint64_t sum = 0;
    FOR_MINUTES(index, &self->minutes, start, end) {
        Minute item = minutes_at(&self->minutes, index);
        const Sheet *sheet = item.state;
        for (uint32_t number = 1; number <= sheet->cells.count; number++)
            sum += XXH3_64bits_withSeed(sheet_cell(sheet, number), offsetof(Cell, campaign), (uint64_t)item.minute);
    }
    return PyLong_FromUnsignedLongLong(sum >> 1);
}
