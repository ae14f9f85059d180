#include "body.h"

#include "row.h"

#define ROOM_AHEAD 2048

static __attribute__((format(printf, 2, 3))) bool refuse(Body *body, const char *format, ...) {
    va_list arguments;
    va_start(arguments, format);
    vsnprintf(body->problem, sizeof body->problem, format, arguments);
    va_end(arguments);
    return false;
}

static bool note_rejection(Body *body, uint32_t index, const char *reason) {
    Rejection rejection = {index, (uint32_t)body->reasons.size};
    const Rejection *last =
        body->rejections.size ? (Rejection *)(body->rejections.at + body->rejections.size) - 1 : NULL;
    if (last && !strcmp(reason, (const char *)body->reasons.at + last->reason)) rejection.reason = last->reason;
    else if (!buffer_append(&body->reasons, reason, strlen(reason) + 1)) return false;
    return buffer_append(&body->rejections, &rejection, sizeof rejection);
}

/* Notes the outcome of the next event, whose row, if it has one, starts at `offset`. */
static bool record(Body *body, Outcome outcome, size_t offset) {
    Intake *intake = body->intake;
    uint32_t index = body->events++;
    if (outcome == EVENT_FAILED || (outcome == EVENT_REJECTED && body->only_if_valid)) return false;
    if (index == (uint32_t)intake->max_events)
        return refuse(body, "the body has more than %d events; split it", intake->max_events);
    if (outcome == EVENT_REJECTED) {
        intake->rows.size = offset;
        return note_rejection(body, index, intake->decoder.reason);
    }
    const uint8_t *row = intake->rows.at + offset;
    /* A turn's rows outgrow the cache, so the room for the next ones is fetched ahead. */
    for (size_t at = offset; at < intake->rows.size; at += 64) prefetch_at(intake->rows.at, at + ROOM_AHEAD);
    Slice advertiser = {row + ROW_HEADER + row_length(row, ID), row_length(row, ADVERTISER)};
    Placement placement = {(uint32_t)intake->events + index, (uint32_t)(intake->rows.size - offset),
                           (uint32_t)(XXH3_64bits(advertiser.at, advertiser.size) % (uint64_t)intake->partitions)};
    return buffer_append(&intake->placements, &placement, sizeof placement);
}

/* Takes the next line that is not blank, from its first token on. A byte-order mark may begin any line, since a
   shipper joins the lines of several files. */
static bool next_line(Json *rest, Json *line) {
    int first;
    while ((first = json_peek(rest)) == 0xEF && rest->end - rest->at >= 3 && !memcmp(rest->at, "\xEF\xBB\xBF", 3))
        rest->at += 3;
    if (first < 0) return false;
    const uint8_t *newline = memchr(rest->at, '\n', (size_t)(rest->end - rest->at));
    *line = (Json){.at = rest->at, .end = newline ? newline : rest->end, .readable = rest->end};
    rest->at = line->end;
    return true;
}

size_t count_lines_of(Slice text) {
    size_t lines = 0;
    for (Json rest = json_of(text.at, text.at + text.size), line; next_line(&rest, &line);) lines++;
    return lines;
}

static bool read_lines(Body *body, Json rest) {
    Decoder *decoder = &body->intake->decoder;
    for (Json line; next_line(&rest, &line);) {
        const uint8_t *start = line.at;
        size_t offset = body->intake->rows.size;
        Outcome outcome = decode_event(decoder, &line, &body->intake->rows);
        if (outcome == EVENT_MALFORMED)
            outcome = reject(decoder, "not valid JSON at byte %td: %s; send one whole object on each line",
                             line.at - start, line.error);
        else if (outcome != EVENT_FAILED && json_peek(&line) >= 0)
            outcome = reject(decoder, "more follows the JSON value, at byte %td; send one object on each line",
                             line.at - start);
        if (!record(body, outcome, offset)) return false;
    }
    return true;
}

/* An array of events, or one event. Past a syntax error nobody can tell where events begin, so the body fails. */
static bool read_document(Body *body, Json json) {
    const uint8_t *start = json.at;
    bool array = json_take(&json, '[');
    if (!array || json_peek(&json) != ']') {
        do {
            size_t offset = body->intake->rows.size;
            Outcome outcome = decode_event(&body->intake->decoder, &json, &body->intake->rows);
            if (outcome == EVENT_MALFORMED) break;
            if (!record(body, outcome, offset)) return false;
        } while (array && json_take(&json, ','));
    }
    if (!json.error && (!array || json_close(&json, ']')) && json_peek(&json) >= 0) json_fail(&json, "more follows it");
    return !json.error || refuse(body, "the body is not valid JSON at byte %td, after %u events: %s", json.at - start,
                                 body->events, json.error);
}

bool read_body(Body *body, Slice text, bool document) {
    Intake *intake = body->intake;
    size_t rows = intake->rows.size, placements = intake->placements.size;
    bool read = (document ? read_document : read_lines)(body, json_of(text.at, text.at + text.size));
    if (read && !intake->decoder.flawed.size) intake->events += body->events;
    else intake->rows.size = rows, intake->placements.size = placements;
    return read;
}
