"""Compares the outcomes that a load has printed with the records of its topic."""
import collections


def check_records(outcome_text, records):
    """Values must be integers that ascend in send order. Returns counts and lists of values."""
    outcomes = dict(
        line.split()
        for line in outcome_text.splitlines()
        if line[:1].isdigit() and len(line.split()) == 2
    )
    stored_counts = collections.Counter(record["value"] for record in records)
    highest_values, seen_values, reordered_values = {}, set(), []
    for record in records:
        if record["value"] not in seen_values and int(record["value"]) < highest_values.get(
            record["key"], -1
        ):
            reordered_values.append(record["value"])
        seen_values.add(record["value"])
        highest_values[record["key"]] = max(
            int(record["value"]), highest_values.get(record["key"], -1)
        )
    return {
        "outcomes": dict(collections.Counter(outcomes.values())),
        "missing": [
            value
            for value, outcome in outcomes.items()
            if outcome == "acknowledged" and value not in stored_counts
        ],
        "duplicated": [value for value, count in stored_counts.items() if count > 1],
        "reordered": reordered_values,
    }


def format_result(result):
    return f"{result['outcomes']}, " + ", ".join(
        f"{len(result[name])} {name}" + (f" {result[name][:3]}" if result[name] else "")
        for name in ("missing", "duplicated", "reordered")
    )
