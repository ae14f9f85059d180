/* Matches text that equals a listed value. */
#include "map.h"
#include "matcher.h"
#include "module.h"

static bool compile(void *map, Slice *values, size_t count) {
    for (size_t i = 0; i < count; i++) {
        Key key = key_of(values[i]);
        if (!map_find(map, key, sizeof key) && !map_add(map, key, sizeof key)) return false;
    }
    return true;
}

static bool matches(void *map, Slice text) { return map_find(map, key_of(text), sizeof(Key)); }

static void clear(void *map) { map_free(map); }

PyObject *match_names(PyObject *module, PyObject *values) {
    static const MatcherKind kind = {sizeof(Map), compile, matches, clear};
    return matcher_new(&kind, values);
}
