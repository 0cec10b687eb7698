# A route takes only the parameters that its description lists

**The real machine.** Check every query against the API's description, so that a misspelt parameter is never ignored.

`GET /v1/accounts/3?epcoh=0` got `200`, with the answer for the latest epoch. Someone who tried the API from outside
found it. Of all the ways in which a client could be hurt by a request, this one alone gave a wrong answer.

Two routes already refused unknown parameters, each with `deny_unknown_fields` and a comment on why that route was
special. We had thought about misspellings for writes, and not for reads.

## Options

These were weighed, not measured.

| Option | Why not |
|---|---|
| `deny_unknown_fields` on every struct | Every author must remember it. It cannot serve a route with no struct, or with two, as `members` has. |
| Make the `Query` extractor strict | The same two gaps, and a job may use axum's own extractor. |
| Record what the extractors read, and check afterwards | By then the handler has closed the epoch. |
| **Check the query against `/openapi.json`, before the handler** | Chosen. |

Every route already describes its parameters, so the rule costs a new route nothing, and it deleted the two special
cases. It also fails in the safe direction: a parameter that an author forgets to describe is refused on its first use,
so the description cannot fall behind the code. The opposite mistake, a parameter that is described and never read, is
not caught.

The test walks the description, and so covers routes that do not exist yet.

## What it taught us

When two places carry the same guard and each explains why it is special, the guard belongs in one place for all.
