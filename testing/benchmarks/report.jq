# Selects from the --json report of a "flipstore bench" command. Use: jq -L DIRECTORY 'include "report"; ...'

def checks: {answer_count, error_count, wrong_answer_count, regression_count};

def load: if .lookups.totals.request_count > 0 then .lookups else .echo end;

def latency: load | .totals | {latency_millis, error_count};

def throughput: load | {per_second: (.totals.counts.answers / .duration_seconds), answers_per_cpu_second};
