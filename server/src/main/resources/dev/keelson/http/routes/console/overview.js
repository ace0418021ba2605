// The first page: how the cluster has been in the last minutes, and what needs attention.

import { status } from './api.js';
import { Charts } from './charts.js';
import { h } from './dom.js';
import { NodeMap } from './map.js';
import { TroubledPartitions } from './partitions.js';
import { Timeline } from './timeline.js';
import { Busiest } from './traffic.js';

export function overviewPage() {
  const charts = new Charts();
  const troubled = new TroubledPartitions();
  const busiest = new Busiest();
  const map = new NodeMap();
  const timeline = new Timeline();
  const onStatus = (latest, now) => {
    charts.add(latest, now);
    timeline.update(latest.events, now);
  };
  return {
    title: 'Overview',
    periodMillis: 1000,
    onStatus,
    refresh: () => Promise.all([charts.fillGaps(), troubled.refresh(), busiest.refresh()]),
    view: () => status.value && h('div', { id: 'overview' },
      charts.view(status.value), troubled.view(), map.view(status.value), timeline.view(), busiest.view()),
  };
}
