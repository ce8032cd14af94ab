// The records of io.flipstore.coordinator.latency, and the inputs of a plot. For the type checker only.

interface LatencyPoint {
  start_at_millis: number;
  p90_micros: number;
  p99_micros: number;
  hit_count: number;
  absent_count: number;
  error_count: number;
}

interface ZoneSummary {
  table: string;
  zone: string;
  window: LatencyPoint | null;
  recent_error_count: number;
  day_error_count: number;
  last_failure: LatencyPoint | null;
  slowest: LatencyPoint | null;
}

interface TableHistory {
  now_at_millis: number;
  zones: { zone: string; last_hour: LatencyPoint[]; last_day: LatencyPoint[] }[];
}

interface PlotMetric {
  title: string;
  getValue: (point: LatencyPoint) => number;
  formatValue: (value: number) => string;
  minValue: number;
  limit?: number;
}

interface PlotData {
  startMillis: number;
  endMillis: number;
  intervalMillis: number;
  lines: { zone: string; className: string; points: LatencyPoint[] }[];
  swaps: SwapMark[];
}

interface SwapMark {
  startMillis: number;
  endMillis: number;
  className: string;
  label: string;
  title: string;
}
