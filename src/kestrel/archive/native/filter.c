#include "kernels.h"

#define PAGE_BYTES 2048

/* It sets the keys' bits, or with a fourth argument tests them. */
PyObject *use_filter(PyObject *module, PyObject *args) {
    PyObject *bit_array, *page_array, *filter_array, *output = NULL;
    if (!PyArg_ParseTuple(args, "OOO|O", &page_array, &bit_array, &filter_array, &output)) return NULL;
    SCOPED_VIEWS(views);
    Slice places = view_bytes(&views, page_array);
    size_t count = places.size / sizeof(uint64_t), pages;
    const uint64_t *page = (const uint64_t *)places.at;
    const uint16_t(*bits)[8] = view_array(&views, bit_array, count * sizeof *bits);
    uint8_t(*filter)[PAGE_BYTES] = view_items(&views, filter_array, PAGE_BYTES, &pages);
    bool *found = output ? view_output(&views, output, count) : NULL;
    if (views.failed) return NULL;
    for (size_t i = 0; i < count; i++) {
        if (page[i] >= pages) return none_if(false, "a key's page lies outside the filter");
        uint8_t *own = filter[page[i]];
        int lane = 0;
        if (found) {
            while (lane < 8 && own[bits[i][lane] / 8 % PAGE_BYTES] >> bits[i][lane] % 8 & 1) lane++;
            found[i] = lane == 8;
        } else {
            for (; lane < 8; lane++) own[bits[i][lane] / 8 % PAGE_BYTES] |= 1 << bits[i][lane] % 8;
        }
    }
    Py_RETURN_NONE;
}
