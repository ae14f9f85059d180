export const STEP_MS = { minute: 60e3, hour: 3600e3, day: 86400e3 };

export const RANGES = [
  { id: "1h", title: "1 hour", step: "minute", windows: 60 },
  { id: "24h", title: "24 hours", step: "hour", windows: 24 },
  { id: "7d", title: "7 days", step: "hour", windows: 168 },
  { id: "30d", title: "30 days", step: "day", windows: 30 },
  { id: "90d", title: "90 days", step: "day", windows: 90 },
];

export const roundDown = (time, step) => time - (time % STEP_MS[step]);
