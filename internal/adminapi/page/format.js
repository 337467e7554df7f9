export const formatCount = new Intl.NumberFormat("en", { maximumFractionDigits: 1 }).format;
export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
export const shortenText = (text, maxLength) => (text.length > maxLength ? `${text.slice(0, maxLength).toWellFormed()}…` : text);
export const formatError = (error) => error && [error.code, error.message].filter(Boolean).join(": ");
export const formatAge = (time) => time && formatDuration(Math.max(0, Date.now() - new Date(time)));
export const formatTime = (time) => time && new Date(time).toISOString().replace("T", " ").replace("Z", " UTC");
// The date is omitted for today.
export const formatClockTime = (time) => time && formatTime(time).replace(" UTC", "").replace(`${new Date().toISOString().slice(0, 10)} `, "");
export const formatRelativeTime = (time) =>
  time && (new Date(time) > Date.now() ? `in ${formatDuration(new Date(time) - Date.now())}` : `${formatAge(time)} ago`);

export function formatDuration(durationMs) {
  const [unit, unitMs] = Object.entries({ d: 86_400_000, h: 3_600_000, min: 60_000, s: 1000 }).find(([, size]) => durationMs >= size) ?? ["ms", 1];
  return `${formatCount(durationMs / unitMs)} ${unit}`;
}

export const sumValues = (values) => Object.values(values).reduce((sum, value) => sum + (value ?? 0), 0);
