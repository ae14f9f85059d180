-- Reproduces exact counts from the archive, in DuckDB. Set its variables first, as docs/archive.md shows.
WITH records AS NOT MATERIALIZED (
    SELECT *, time // 60000 AS minute FROM read_parquet(getvariable('files'))
    WHERE position <= getvariable('through')
        AND time >= (getvariable('minutes')[1]::BIGINT - getvariable('dedup_minutes')) * 60000
        AND time < (getvariable('minutes')[2]::BIGINT + getvariable('dedup_minutes')) * 60000
        AND advertiser >= getvariable('advertisers')[1]
        AND (getvariable('advertisers')[2] IS NULL OR advertiser < getvariable('advertisers')[2])
), repeated AS (
    -- Only these records need a closer look. Ids that merely share a hash do no harm.
    SELECT hash(id_uuid, id_text) AS id_hash FROM records GROUP BY ALL HAVING count(*) > 1
), suspects AS (
    -- An advertiser and a position name one record, however many files hold it.
    SELECT DISTINCT ON (advertiser, position) * FROM records SEMI JOIN repeated ON id_hash = hash(id_uuid, id_text)
), originals AS NOT MATERIALIZED (
    SELECT * FROM records ANTI JOIN repeated ON id_hash = hash(id_uuid, id_text)
    UNION ALL
    SELECT * FROM suspects
    QUALIFY position = min(position) OVER (
        PARTITION BY advertiser, type, id_uuid, id_text ORDER BY minute
        RANGE BETWEEN getvariable('dedup_minutes') PRECEDING AND getvariable('dedup_minutes') FOLLOWING)
), networks AS (
    SELECT split_part(network, '/', 1) AS address, try_cast(split_part(network, '/', 2) AS INTEGER) AS prefix
    FROM unnest(getvariable('block_ips')) AS listed(network)
), items AS (
    -- Version 1 takes an `ip` whole. Later, it is a list whose items may have spaces, a port and brackets.
    SELECT ip_text, unnest(if(getvariable('definition') = 1, [ip_text], [regexp_replace(regexp_replace(
        regexp_replace(item, '^[\x00- ]+|[\x00- ]+$', '', 'g'), '^(.*\]|.*\..*):\d+$', '\1'), '^\[(.*)\]$', '\1')
        FOR item IN string_split(ip_text, ',')])) AS address
    FROM (SELECT DISTINCT ip_text FROM records)
), dotted AS (
    -- The next three steps read addresses in text as 128-bit numbers, with a.b.c.d at ::ffff:a.b.c.d.
    SELECT address, regexp_extract(address,
        '(?:^|:)((?:(?:25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d)\.){3}(?:25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d))$', 1) AS quad,
        string_split(nullif(quad, ''), '.')::INTEGER[] AS octets
    FROM (SELECT address FROM networks UNION SELECT address FROM items)
), hexadecimal AS (
    SELECT address, address = quad AS is_v4,
        if(quad = '', address, if(is_v4, '::ffff:', address[:-len(quad) - 1])
            || printf('%x:%x', octets[1] * 256 + octets[2], octets[3] * 256 + octets[4])) AS hex,
        regexp_extract_all(split_part(hex, '::', 1), '[^:]+') AS head,
        regexp_extract_all(split_part(hex, '::', 2), '[^:]+') AS tail,
        8 - len(head) - len(tail) AS zeros
    FROM dotted
), numbers AS (
    SELECT address, is_v4, list_reduce(
        [try_cast('0x' || part AS INTEGER)::UHUGEINT FOR part IN head || repeat(['0'], zeros) || tail],
        lambda high, low: high << 16::UHUGEINT | low) AS number
    FROM hexadecimal
    WHERE regexp_full_match(hex, replace('(H(:H)*)?(::(H(:H)*)?)?', 'H', '[[:xdigit:]]{1,4}'))
        AND if(contains(hex, '::'), zeros > 0, zeros = 0)
), ranges AS (
    SELECT number, coalesce(if(is_v4, 32, 128) - prefix, 0)::UHUGEINT AS host_bits,
        is_v4 OR (getvariable('definition') > 1 AND number >> 32::UHUGEINT = 65535 AND host_bits <= 32) AS of_v4
    FROM networks JOIN numbers USING (address)
), blocked_texts AS (
    SELECT ip_text FROM items JOIN numbers USING (address), ranges
    WHERE numbers.number >> host_bits = ranges.number >> host_bits
        AND (of_v4 OR getvariable('definition') = 1 OR numbers.number >> 32::UHUGEINT != 65535)
), blocked_v4 AS (
    SELECT (number >> host_bits << host_bits)::BIGINT - 281470681743360 AS low, low + (1 << host_bits::BIGINT) AS high
    FROM ranges WHERE of_v4
), blocked_ips AS (
    -- Each network is listed under every /16 that it touches, which makes this a join on equal values.
    SELECT ip_v4 FROM records
    JOIN (SELECT *, unnest(range(low >> 16, (high + 65535) >> 16)) AS block FROM blocked_v4)
        ON ip_v4 >> 16 = block AND ip_v4 >= low AND ip_v4 < high
), blocked_agents AS (
    SELECT user_agent
    FROM (SELECT DISTINCT user_agent FROM records), (SELECT 'abcdefghijklmnopqrstuvwxyz' AS letters),
        unnest(getvariable('block_user_agents')) AS listed(word)
    WHERE contains(translate(user_agent, upper(letters), letters), translate(word, upper(letters), letters))
), judged AS (
    SELECT advertiser, campaign, minute, type, position, publisher, server, extra, if(getvariable('definition') = 1
        OR "user" NOT IN ('00000000-0000-0000-0000-000000000000', 'null', 'undefined'), "user", NULL) AS person,
        if(type = 'click', person, NULL) AS clicker, coalesce(
        publisher IN (SELECT unnest(getvariable('block_publishers')))
        OR server IN (SELECT unnest(getvariable('block_servers'))) OR list_contains(getvariable('block_users'), person)
        OR user_agent IN (FROM blocked_agents) OR ip_v4 IN (FROM blocked_ips) OR ip_text IN (FROM blocked_texts),
        false) AS blocked
    FROM originals
    WHERE minute >= getvariable('minutes')[1] AND minute < getvariable('minutes')[2]
), capped AS (
    SELECT *, blocked AS invalid FROM judged WHERE clicker IS NULL
    UNION ALL
    SELECT *, blocked OR coalesce(getvariable('max_clicks_per_user') <
        row_number() OVER (PARTITION BY advertiser, campaign, minute, clicker, blocked ORDER BY position), false)
    FROM judged WHERE clicker IS NOT NULL
), counts AS (
    SELECT advertiser, campaign, epoch_ms(minute * 60000) AS start,
        count(*) FILTER (type = 'impression' AND NOT invalid) AS impressions,
        count(*) FILTER (type = 'click' AND NOT invalid) AS clicks,
        count(*) FILTER (type = 'impression' AND invalid) AS invalid_impressions,
        count(*) FILTER (type = 'click' AND invalid) AS invalid_clicks
    FROM capped
    GROUP BY ALL
), quoted AS (
    -- The rest is for types, sums and views. DuckDB would round a JSON number, so each first becomes marked text.
    SELECT *, array_to_string([
        CASE WHEN regexp_full_match(token, '-?\d+') THEN '"' || token || '"'
            WHEN regexp_matches(token, '^-?\d') THEN '{"a number":"' || token || '"}' ELSE token END
        FOR token IN regexp_extract_all(coalesce(extra, '{}'), '"(?:[^"\\]|\\.)*"|-?\d[\d.eE+-]*|[^"\d-]+')], '') AS doc
    FROM capped
), fields AS (
    -- Of two fields with one name, the last counts.
    SELECT *, ['type', 'advertiser', 'campaign', 'publisher', 'server'] || list_reverse(json_keys(doc)) AS names,
        [to_json(known) FOR known IN [type, advertiser, campaign, publisher, server]]
            || list_reverse(json_extract(doc, '$.*')) AS contents,
        contents[list_position(names, getvariable('sums')::JSON ->> type)] AS summed,
        regexp_extract(coalesce(summed ->> 'a number', summed ->> '$'),
            '^(-?)(0|[1-9]\d*)(?:\.(\d+))?(?:[eE]([-+]?\d+))?$', ['sign', 'whole', 'fraction', 'exponent']) AS spelt
    FROM quoted
), valued AS (
    -- `digits` has no leading zeros. `places` of them lie within the decimals that the sum keeps.
    SELECT *, coalesce((getvariable('sum_places')::JSON ->> type)::INTEGER, 9) AS decimals,
        ltrim(spelt.whole || spelt.fraction, '0') AS digits,
        len(digits) - len(spelt.fraction) + decimals + coalesce(try_cast(spelt.exponent AS DOUBLE), 0) AS places,
        least(greatest(places, 0), 9 + decimals)::INTEGER AS cut,
        ('0' || rpad(digits, cut, '0'))::BIGINT AS kept, rtrim(digits[cut + 1:], '0') AS dropped,
        CASE WHEN spelt.whole = '' THEN NULL WHEN digits = '' THEN 0
            WHEN spelt.sign = '-' OR places > 9 + decimals THEN NULL
            WHEN places < 0 THEN 0 ELSE kept + (dropped > '5' OR (dropped = '5' AND kept % 2 = 1))::INTEGER
        END * (10 ** (9 - decimals))::BIGINT AS billionths,
        coalesce([if(json_type(own) = 'VARCHAR' AND strlen(own ->> '$') BETWEEN 1 AND 128, own ->> '$', NULL)
            FOR own IN [contents[list_position(names, name)] FOR name IN getvariable('view')::VARCHAR[]]],
            [campaign]) AS own_key
    FROM fields
), keyed AS (
    SELECT *, if(getvariable('view') IS NULL
        OR count(DISTINCT own_key) OVER (PARTITION BY advertiser, minute) <= 10000, own_key, NULL) AS key,
        (getvariable('sums')::JSON ->> type) IS NOT NULL AS has_sum
    FROM valued
), by_type AS (
    SELECT advertiser, key, epoch_ms(minute * 60000) AS start, type,
        count(*) FILTER (NOT keyed.invalid) AS count, count(*) FILTER (keyed.invalid) AS invalid,
        if(has_sum, coalesce(sum(billionths) FILTER (NOT keyed.invalid), 0)::DECIMAL(28, 0) * 0.000000001, NULL) AS sum,
        if(has_sum, count(*) FILTER (NOT keyed.invalid AND billionths IS NULL), NULL) AS missing
    FROM keyed
    GROUP BY advertiser, key, minute, type, has_sum
)
FROM query_table(if(getvariable('sums') IS NULL AND getvariable('view') IS NULL, 'counts', 'by_type'))
ORDER BY ALL;
