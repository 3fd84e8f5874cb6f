package meridian.protocol.fix;

/** The FIX fields that the venue uses. Those above 1,000 are from later versions than 4.4, or are the venue's own. */
public final class Tag {
    public static final int ACCOUNT = 1;
    public static final int AVG_PX = 6;
    public static final int BEGIN_SEQ_NO = 7;
    public static final int BODY_LENGTH = 9;
    public static final int CHECK_SUM = 10;
    public static final int CL_ORD_ID = 11;
    public static final int COMMISSION = 12;
    public static final int COMM_TYPE = 13;
    public static final int CUM_QTY = 14;
    public static final int CURRENCY = 15;
    public static final int END_SEQ_NO = 16;
    public static final int EXEC_ID = 17;
    public static final int EXEC_INST = 18;
    public static final int SECURITY_ID_SOURCE = 22;
    public static final int LAST_PX = 31;
    public static final int LAST_QTY = 32;
    public static final int MSG_SEQ_NUM = 34;
    public static final int MSG_TYPE = 35;
    public static final int NEW_SEQ_NO = 36;
    public static final int ORDER_ID = 37;
    public static final int ORDER_QTY = 38;
    public static final int ORD_STATUS = 39;
    public static final int ORD_TYPE = 40;
    public static final int ORIG_CL_ORD_ID = 41;
    public static final int POSS_DUP_FLAG = 43;
    public static final int PRICE = 44;
    public static final int REF_SEQ_NUM = 45;
    public static final int SECURITY_ID = 48;
    public static final int SENDER_COMP_ID = 49;
    public static final int SENDER_SUB_ID = 50;
    public static final int SENDING_TIME = 52;
    public static final int QUANTITY = 53;
    public static final int SIDE = 54;
    public static final int SYMBOL = 55;
    public static final int TARGET_COMP_ID = 56;
    public static final int TARGET_SUB_ID = 57;
    public static final int TEXT = 58;
    public static final int TIME_IN_FORCE = 59;
    public static final int TRANSACT_TIME = 60;
    public static final int TOT_NO_ORDERS = 68;
    public static final int POSITION_EFFECT = 77;
    public static final int POSS_RESEND = 97;
    public static final int ENCRYPT_METHOD = 98;
    public static final int STOP_PX = 99;
    public static final int CXL_REJ_REASON = 102;
    public static final int ORD_REJ_REASON = 103;
    public static final int HEART_BT_INT = 108;
    public static final int MAX_FLOOR = 111;
    public static final int TEST_REQ_ID = 112;
    public static final int ON_BEHALF_OF_COMP_ID = 115;
    public static final int ON_BEHALF_OF_SUB_ID = 116;
    public static final int NET_MONEY = 118;
    public static final int ORIG_SENDING_TIME = 122;
    public static final int GAP_FILL_FLAG = 123;
    public static final int EXPIRE_TIME = 126;
    public static final int DELIVER_TO_COMP_ID = 128;
    public static final int DELIVER_TO_SUB_ID = 129;
    public static final int RESET_SEQ_NUM_FLAG = 141;
    public static final int SENDER_LOCATION_ID = 142;
    public static final int TARGET_LOCATION_ID = 143;
    public static final int ON_BEHALF_OF_LOCATION_ID = 144;
    public static final int DELIVER_TO_LOCATION_ID = 145;
    public static final int EXEC_TYPE = 150;
    public static final int LEAVES_QTY = 151;
    public static final int CASH_ORDER_QTY = 152;
    public static final int ACCRUED_INTEREST_AMT = 159;
    public static final int SECURITY_TYPE = 167;
    public static final int SECONDARY_ORDER_ID = 198;
    public static final int PEG_OFFSET_VALUE = 211;
    public static final int REF_TAG_ID = 371;
    public static final int REF_MSG_TYPE = 372;
    public static final int SESSION_REJECT_REASON = 373;
    public static final int EXEC_RESTATEMENT_REASON = 378;
    public static final int BUSINESS_REJECT_REF_ID = 379;
    public static final int BUSINESS_REJECT_REASON = 380;
    public static final int GROSS_TRADE_AMT = 381;
    public static final int EXPIRE_DATE = 432;
    public static final int CXL_REJ_RESPONSE_TO = 434;
    public static final int PRODUCT = 460;
    public static final int SECONDARY_CL_ORD_ID = 526;
    public static final int CL_ORD_LINK_ID = 583;
    public static final int SECONDARY_EXEC_ID = 527;
    public static final int MASS_CANCEL_REQUEST_TYPE = 530;
    public static final int MASS_CANCEL_RESPONSE = 531;
    public static final int MASS_CANCEL_REJECT_REASON = 532;
    public static final int TOTAL_AFFECTED_ORDERS = 533;
    public static final int USERNAME = 553;
    public static final int PASSWORD = 554;
    public static final int TRADE_REQUEST_ID = 568;
    public static final int TRADE_REQUEST_TYPE = 569;
    public static final int TRADE_REPORT_ID = 571;
    public static final int TRADE_REQUEST_RESULT = 749;
    public static final int TRADE_REQUEST_STATUS = 750;
    public static final int NO_TRD_REG_TIMESTAMPS = 768;
    public static final int TRD_REG_TIMESTAMP = 769;
    public static final int TRD_REG_TIMESTAMP_TYPE = 770;
    public static final int NEXT_EXPECTED_MSG_SEQ_NUM = 789;
    public static final int ORD_STATUS_REQ_ID = 790;
    public static final int SECONDARY_TRADE_REPORT_ID = 818;
    public static final int LAST_LIQUIDITY_IND = 851;
    public static final int COLL_ASGN_REASON = 895;
    public static final int COLL_ASGN_ID = 902;
    public static final int COLL_RESP_ID = 904;
    public static final int COLL_ASGN_RESP_TYPE = 905;
    public static final int COLL_RPT_ID = 908;
    public static final int COLL_STATUS = 910;
    public static final int END_CASH = 922;
    public static final int TRIGGER_PRICE_TYPE = 1107;
    public static final int CONTINGENCY_TYPE = 1385;
    public static final int SELF_MATCH_PREVENTION_INSTRUCTION = 2964;
    public static final int LEVERAGE = 20_001;
    public static final int MARGIN_MODE = 20_002;

    private Tag() {}

    /** Whether the second is one of FIX 4.4's fields of the type data, and the first is its length. */
    static boolean givesLengthOf(int lengthTag, int dataTag) {
        if (dataTag != lengthTag + 1) {
            return lengthTag == 93 && dataTag == 89; // SignatureLength and Signature.
        }
        return switch (dataTag) {
            // SecureData, RawData, XmlData, and those whose names begin with Encoded.
            case 91, 96, 213, 349, 351, 353, 355, 357, 359, 361, 363, 365, 446, 619, 622 -> true;
            default -> false;
        };
    }
}
