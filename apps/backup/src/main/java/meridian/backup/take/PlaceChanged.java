package meridian.backup.take;

import java.io.IOException;
import meridian.backup.place.Place;

/** A place is not as this process left it, so it must be read again before anything more is stored. */
final class PlaceChanged extends IOException {
    private static final long serialVersionUID = 1;

    PlaceChanged(Place place) {
        super(place + " is not as this backup left it: its volume has gone, or another backup writes there too");
    }
}
