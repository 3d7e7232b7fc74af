# A series of long polls with `untilEnd` never got `atEnd`

An independent model tester found this (`interfaces/12`, `known/K25`).

## How it showed

With `timeout=0s`, 200 polls of an idle topic returned every record, and never `atEnd`. With any timeout, a series that
read more slowly than the topic grew never ended.

## Cause

Each request has its own end, so only the consumer that a request has created may report `atEnd`. With a timeout of 0, that
consumer had fetched nothing when the response was sent. The next request reused it, and could not report its end. For
the slow series, nothing carried the first end to the later requests.

## Fix

A poll with an end reads toward it for at least 5 s. It waits for no new record, and usually returns in milliseconds.

A response has the `end` of its request, and a request takes it as a parameter, as `withEnd` does in Java. Letting a reused
consumer report its older end would have needed no parameter, but `atEnd` would then omit records that were acknowledged
before the request. Putting the end into the cursor would have made a saved cursor stop later reads too.

## Test

`test_poll_without_a_timeout_reaches_its_end` and `test_series_stops_at_its_first_end_while_the_topic_grows` in
`test_http_api.py`.

## Cost

While some keys cannot be read, a poll with an end and a shorter timeout takes 5 s. A series that does not pass `end` still
has a new end for each request, as documented.
