/* A tally's counts as Python objects, JSON and a checksum. */
#include "json.h"
#include "module.h"
#include "row.h"
#include "tally.h"

/* Readers come to a sheet with cold caches, so they fetch this many cells at once, and then their names. */
#define BLOCK 32
#define LIMB_BITS 17
#define FINE_UNITS 1000
#define BILLION 1000000000

typedef struct {
    const uint32_t *numbers;
    size_t count;
} Cells;

static int bytes_or_none(PyObject *value, void *out) {
    *(PyObject **)out = value;
    return value == Py_None || PyBytes_Check(value) || PyErr_Format(PyExc_TypeError, "a campaign is bytes or None");
}

/* The advertiser's cells, or else that of one campaign, whose number is then kept in `only`. */
static Cells cells_of(const Sheet *sheet, PyObject *advertiser, PyObject *campaign, uint32_t *only) {
    if (campaign != Py_None) {
        Key key = key_join(key_of(slice_of(advertiser)), key_of(slice_of(campaign)));
        const Cell *cell = sheet_find(sheet, key);
        if (cell && !cell->window) cell = NULL;
        if (cell) *only = cell_number(sheet, cell);
        return (Cells){only, cell != NULL};
    }
    const Window *window = map_find(&sheet->windows, key_of(slice_of(advertiser)), sizeof *window);
    return window ? (Cells){sheet_list(sheet, window), window->cells} : (Cells){0};
}

/* Ask for the cells in order. */
static inline const Cell *cell_at(const Sheet *sheet, Cells cells, size_t index) {
    if (index % BLOCK == 0) {
        size_t end = Py_MIN(index + BLOCK, cells.count);
        for (size_t i = index; i < end; i++) __builtin_prefetch(sheet_cell(sheet, cells.numbers[i])->counts);
        for (size_t i = index; i < end; i++)
            __builtin_prefetch(sheet_name(sheet, sheet_cell(sheet, cells.numbers[i])->campaign).at);
    }
    return sheet_cell(sheet, cells.numbers[index]);
}

static PyObject *name_to_str(const Sheet *sheet, Name name) {
    return PyUnicode_DecodeUTF8((const char *)sheet_name(sheet, name).at, name.size, "replace");
}

PyObject *tally_size(Tally *self, PyObject *args) {
    PyObject *advertiser;
    long long start, end;
    if (!PyArg_ParseTuple(args, "SLL", &advertiser, &start, &end)) return NULL;
    size_t count = 0;
    FOR_MINUTES(index, &self->minutes, start, end)
    count += cells_of(minutes_at(&self->minutes, index).state, advertiser, Py_None, NULL).count;
    return PyLong_FromSize_t(count);
}

/* The buffers of `cells.Cells`, by minute. */
PyObject *tally_cells(Tally *self, PyObject *args) {
    PyObject *advertiser, *campaign;
    long long start, end;
    int named, second = false;
    uint32_t only;
    if (!PyArg_ParseTuple(args, "SLLO&p|p", &advertiser, &start, &end, bytes_or_none, &campaign, &named, &second))
        return NULL;
    bool wide = self->wide || second;
    SCOPED_OBJECT *result = PyList_New(0);
    if (!result) return NULL;
    FOR_MINUTES(index, &self->minutes, start, end) {
        Minute item = minutes_at(&self->minutes, index);
        Cells cells = cells_of(item.state, advertiser, campaign, &only);
        if (!cells.count || (second && !((Sheet *)item.state)->has_seconds)) continue;
        SCOPED_BUFFER names = {0};
        SCOPED_OBJECT *counts = new_bytes(cells.count * COUNTS * (wide ? sizeof(uint64_t) : sizeof(uint32_t)));
        if (!counts) return NULL;
        for (size_t i = 0; i < cells.count; i++) {
            const Cell *cell = named ? cell_at(item.state, cells, i) : sheet_cell(item.state, cells.numbers[i]);
            if (!wide) memcpy((uint32_t *)bytes_of(counts) + i * COUNTS, cell->counts, sizeof cell->counts);
            uint64_t *row = (uint64_t *)bytes_of(counts) + i * COUNTS * wide;
            if (second) sheet_second(item.state, cell, row);
            for (size_t kind = 0; self->wide && kind < COUNTS; kind++) row[kind] = sheet_count(item.state, cell, kind);
            Slice name = sheet_name(item.state, cell->campaign);
            if (named && !(buffer_append(&names, name.at, name.size) && buffer_append(&names, "\xfe", 1))) return NULL;
        }
        SCOPED_OBJECT *minute = Py_BuildValue("LNO", (long long)item.minute, buffer_to_bytes(&names), counts);
        if (!minute || PyList_Append(result, minute) < 0) return NULL;
    }
    return Py_NewRef(result);
}

PyObject *tally_totals(Tally *self, PyObject *args) {
    PyObject *advertisers;
    long long start, end;
    if (!PyArg_ParseTuple(args, "O!LL", &PyList_Type, &advertisers, &start, &end)) return NULL;
    size_t count = (size_t)PyList_GET_SIZE(advertisers);
    for (size_t at = 0; at < count; at++)
        if (!PyBytes_Check(PyList_GET_ITEM(advertisers, at))) return PyErr_Format(PyExc_TypeError, "an advertiser is bytes");
    SCOPED_OBJECT *result = PyList_New(0);
    if (!result) return NULL;
    FOR_MINUTES(index, &self->minutes, start, end) {
        Minute item = minutes_at(&self->minutes, index);
        const Sheet *sheet = item.state;
        SCOPED_OBJECT *rows = new_bytes((count + 1) * sizeof sheet->totals);
        if (!rows) return NULL;
        uint64_t *row = memset(bytes_of(rows), 0, count * sizeof sheet->totals), second[COUNTS];
        for (size_t at = 0; at < count; at++, row += 2 * COUNTS) {
            Cells cells = cells_of(sheet, PyList_GET_ITEM(advertisers, at), Py_None, NULL);
            for (size_t i = 0; i < cells.count; i++) {
                const Cell *cell = sheet_cell(sheet, cells.numbers[i]);
                sheet_second(sheet, cell, second);
                for (size_t kind = 0; kind < COUNTS; kind++) {
                    row[kind] += self->wide ? sheet_count(sheet, cell, kind) : cell->counts[kind];
                    row[COUNTS + kind] += second[kind];
                }
            }
        }
        memcpy(row, sheet->totals, sizeof sheet->totals);
        SCOPED_OBJECT *minute = Py_BuildValue("LO", (long long)item.minute, rows);
        if (!minute || PyList_Append(result, minute) < 0) return NULL;
    }
    return Py_NewRef(result);
}

static inline uint8_t *write_count(uint8_t *out, Slice label, uint64_t count) {
    memcpy(out, label.at, label.size);
    uint8_t *end = out + label.size + 1;
    for (uint64_t rest = count; rest >= 10; rest /= 10) end++;
    out = end;
    do *--out = (uint8_t)('0' + count % 10);
    while (count /= 10);
    return end;
}

/* The sheets that hold one minute's added and summed types. `spaces.SpacePart` says what their counts are. */
typedef struct {
    struct {
        Slice name;
        const Sheet *sheet, *rare;
        int is_summed;
    } each[2 * (ROW_TYPE + 1)];
    size_t count;
} Types;

static const Sheet *sheet_of(const Tally *tally, int64_t minute) {
    FOR_MINUTES(index, &tally->minutes, minute, Py_MIN(minute, END_OF_TIME) + 1)
    return minutes_at(&tally->minutes, index).state;
    return NULL;
}

/* Writes a campaign's member `types`, if it has any, as `figures.tallies_of` would give it. */
static uint8_t *write_types(uint8_t *out, const Types *types, const Sheet *sheet, const Cell *basic) {
    const uint8_t *start = out;
    Key key = basic->key;
    for (__auto_type type = types->each; type < types->each + types->count; type++) {
        uint64_t row[COUNTS];
        const Cell *cell = type->sheet == sheet ? NULL : sheet_find(type->sheet, key);
        for (size_t kind = 0; cell && kind < COUNTS; kind++) row[kind] = sheet_count(type->sheet, cell, kind);
        if (!cell && !(type->sheet == sheet && sheet_second(sheet, basic, row))) continue;
        out = json_quote(type->name, (uint8_t *)stpcpy((char *)out, out == start ? ",\"types\":{" : ","));
        out = write_count(out, SLICE(":{\"count\":"), row[0]);
        out = write_count(out, SLICE(",\"invalid\":"), row[1]);
        if (type->is_summed) {
            const Cell *rare = type->rare ? sheet_find(type->rare, key) : NULL;
            unsigned __int128 sum = rare ? sheet_count(type->rare, rare, 1) : 0;
            for (size_t limb = 3; limb >= 2; limb--) sum = (sum << LIMB_BITS) + row[limb];
            sum = sum * FINE_UNITS + (rare ? sheet_count(type->rare, rare, 2) : 0);
            uint8_t *point = write_count(out, SLICE(",\"sum\":\""), (uint64_t)(sum / BILLION));
            /* The point takes the place of the billion's 1, and the zeros after it stay. Six places are always shown. */
            out = write_count(point, SLICE(""), BILLION + (uint64_t)(sum % BILLION)), *point = '.';
            while (out > point + 7 && out[-1] == '0') out--;
            out = write_count(out, SLICE("\",\"missing\":"), rare ? sheet_count(type->rare, rare, 0) : 0);
        }
        *out++ = '}';
    }
    if (out > start) *out++ = '}';
    return out;
}

/* Writes a member of the `campaigns` object, or one of a view's rows, and a comma. */
static bool write_cell(Buffer *json, const Sheet *sheet, const Cell *cell, const Types *types, bool is_view) {
    enum { ROOM_FOR_COUNTS = 200 };
    uint8_t *out = buffer_reserve(json, 6 * (size_t)cell->campaign.size + (1 + types->count) * ROOM_FOR_COUNTS);
    if (!out) return false;
    Slice name = sheet_name(sheet, cell->campaign);
    out = is_view ? (uint8_t *)memcpy(stpcpy((char *)out, "{\"key\":"), name.at, name.size) + name.size : json_quote(name, out);
    out = write_count(out, is_view ? SLICE(",\"impressions\":") : SLICE(":{\"impressions\":"), cell->counts[0]);
    out = write_count(out, SLICE(",\"clicks\":"), cell->counts[1]);
    out = write_count(out, SLICE(",\"invalid_impressions\":"), cell->counts[2]);
    out = write_count(out, SLICE(",\"invalid_clicks\":"), cell->counts[3]);
    if (types->count) out = write_types(out, types, sheet, cell);
    *out++ = '}';
    *out++ = ',';
    json->size = (size_t)(out - json->at);
    return true;
}

/* `listed` is as `_native.pyi` describes it. */
static bool find_types(PyObject *listed, int64_t minute, Types *types) {
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(listed); i++) {
        if (types->count == Py_ARRAY_LENGTH(types->each)) return PyErr_Format(PyExc_ValueError, "too many types");
        __auto_type type = &types->each[types->count];
        PyObject *name;
        Tally *tally, *rare;
        if (!PyArg_ParseTuple(PyList_GET_ITEM(listed, i), "SpO!O!", &name, &type->is_summed, &TallyType, &tally,
                              &TallyType, &rare))
            return false;
        type->name = slice_of(name), type->sheet = sheet_of(tally, minute), type->rare = sheet_of(rare, minute);
        types->count += type->sheet != NULL;
    }
    return true;
}

PyObject *tally_render(Tally *self, PyObject *args) {
    enum { USUAL_BYTES = 2048 };
    PyObject *advertiser, *campaign, *listed = NULL;
    long long minute;
    if (!PyArg_ParseTuple(args, "SLO&|O!", &advertiser, &minute, bytes_or_none, &campaign, &PyList_Type, &listed))
        return NULL;
    Types types;
    types.count = 0;
    if (listed && !find_types(listed, minute, &types)) return NULL;

    SCOPED_BUFFER json = {0};
    if (!buffer_reserve(&json, USUAL_BYTES) || !buffer_append(&json, self->most_cells ? "[" : "{", 1)) return NULL;
    uint32_t only;
    const Sheet *sheet = sheet_of(self, minute);
    Cells cells = sheet ? cells_of(sheet, advertiser, campaign, &only) : (Cells){0};
    for (size_t i = 0; i < cells.count; i++)
        if (!write_cell(&json, sheet, cell_at(sheet, cells, i), &types, self->most_cells)) return NULL;
    json.size -= json.size > 1; /* The last comma. */
    return buffer_append(&json, self->most_cells ? "]" : "}", 1) ? buffer_to_bytes(&json) : NULL;
}

/* `among` is None for everyone. */
static PyObject *changed_in(const Sheet *sheet, uint64_t since, PyObject *among) {
    SCOPED_OBJECT *names = PyList_New(0);
    size_t count = among == Py_None ? sheet->windows.count : (size_t)PyList_Size(among);
    for (size_t i = 0; names && !PyErr_Occurred() && i < count; i++) {
        PyObject *asked = among == Py_None ? NULL : PyList_GET_ITEM(among, i);
        Py_ssize_t size;
        const uint8_t *text = asked ? (const uint8_t *)PyUnicode_AsUTF8AndSize(asked, &size) : NULL;
        const Window *window = !asked ? sheet_window(sheet, (uint32_t)i + 1)
                               : text ? map_find(&sheet->windows, key_of((Slice){text, (size_t)size}), sizeof *window)
                                      : NULL;
        if (!window || ((const uint64_t *)sheet->stamps.at)[window - sheet_window(sheet, 1)] < since) continue;
        SCOPED_OBJECT *name = asked ? Py_NewRef(asked) : name_to_str(sheet, window->advertiser);
        if (name) PyList_Append(names, name);
    }
    return PyErr_Occurred() ? NULL : Py_NewRef(names);
}

PyObject *tally_changed(Tally *self, PyObject *args) {
    unsigned long long since, stamp;
    long long until;
    PyObject *among;
    if (!PyArg_ParseTuple(args, "KLOK", &since, &until, &among, &stamp)) return NULL;
    self->stamp = Py_MAX(self->stamp, stamp);
    SCOPED_OBJECT *result = PyList_New(0);
    if (!result) return NULL;
    FOR_MINUTES(index, &self->minutes, 0, until) {
        Minute item = minutes_at(&self->minutes, index);
        const Sheet *sheet = item.state;
        if (sheet->stamp < since) continue;
        long long number = item.minute, newest = (long long)sheet->stamp;
        SCOPED_OBJECT *minute = Py_BuildValue("LLN", number, newest, changed_in(sheet, since, among));
        if (!minute || PyList_Append(result, minute) < 0) return NULL;
    }
    return Py_NewRef(result);
}

/* A sum of the counts with odd weights, so that it doesn't matter into how many parts a row is split. */
static uint64_t linear_digest(const Sheet *sheet, const Cell *cell, int64_t minute) {
    uint64_t weight = XXH3_64bits_withSeed(&cell->key, sizeof(Key), (uint64_t)minute), sum = 0, second[COUNTS];
    for (size_t kind = 0, kinds = (1 + sheet_second(sheet, cell, second)) * COUNTS; kind < kinds; kind++) {
        sum += (weight | 1) * (kind < COUNTS ? sheet_count(sheet, cell, kind) : second[kind - COUNTS]);
        weight = (weight ^ weight >> 29) * 0x9e3779b97f4a7c15ull;
    }
    return sum << 1;
}

/* Up to level 5, each row was hashed whole: as a cell, and as a carry if it had one. A second row was a cell too. */
static uint64_t row_hash(const Sheet *sheet, const Cell *cell, int64_t minute, bool second) {
    uint64_t row[COUNTS], any_high = 0;
    if (second && !sheet_second(sheet, cell, row)) return 0;
    Carry low = {.key = cell->key}, high = low;
    for (size_t kind = 0; kind < COUNTS; kind++) {
        uint64_t count = second ? row[kind] : sheet_count(sheet, cell, kind);
        low.high[kind] = (uint32_t)count, any_high |= high.high[kind] = (uint32_t)(count >> 32);
    }
    uint64_t sum = XXH3_64bits_withSeed(&low, sizeof low, (uint64_t)minute);
    return any_high ? sum + XXH3_64bits_withSeed(&high, sizeof high, ~(uint64_t)minute) : sum;
}

PyObject *tally_digest(Tally *self, PyObject *args) {
    long long start, end;
    PyObject *advertiser = Py_None;
    int second = -1;
    if (!PyArg_ParseTuple(args, "LL|O&p", &start, &end, bytes_or_none, &advertiser, &second)) return NULL;
    if (advertiser == Py_None) advertiser = NULL;
    uint64_t sum = 0;
    bool is_basic = !self->most_cells && !self->wide;
    FOR_MINUTES(index, &self->minutes, start, end) {
        Minute item = minutes_at(&self->minutes, index);
        const Sheet *sheet = item.state;
        Cells cells = advertiser ? cells_of(sheet, advertiser, Py_None, NULL) : (Cells){NULL, sheet->cells.count};
        for (uint32_t i = 0; i < cells.count; i++) {
            const Cell *cell = sheet_cell(sheet, advertiser ? cells.numbers[i] : i + 1);
            if (cell->window && second >= 0) sum += row_hash(sheet, cell, item.minute, second);
            if (!cell->window || second >= 0) continue;
            if (is_basic) sum += XXH3_64bits_withSeed(cell, offsetof(Cell, campaign), (uint64_t)item.minute);
            if (!is_basic || sheet_second(sheet, cell, (uint64_t[COUNTS]){0})) sum += linear_digest(sheet, cell, item.minute);
        }
    }
    return PyLong_FromUnsignedLongLong(second >= 0 ? sum : sum >> 1);
}
