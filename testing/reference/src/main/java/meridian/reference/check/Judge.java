package meridian.reference.check;

import meridian.reference.record.Event;

/** Reads the events of one session or one subscription in one recording, in the order in which they happened. */
interface Judge {
    void onEvent(Event event);

    void finish();
}
